"""For tests whose publisher answers at once."""


def published(publisher, now_ms, statements, evidence):
    """A report for each statement, or None where there was nothing to say."""
    publisher.submit(now_ms, statements, evidence)
    reports = publisher.publish(now_ms)
    return [reports[statement] for statement in statements]
