from meshjoin.base.repair.answer_sizes import FIRST_DIGESTS_BYTES, AnswerSizes
from meshjoin.wire.facts import size_bytes
from meshjoin.wire.messages import DIGESTS, READINGS, Digested
from tests.base.crowd import DEPLOYMENT, GAUGES


def test_digests_are_expected_to_be_as_long_as_the_latest_of_a_like_span():
    sizes, answer = AnswerSizes(DEPLOYMENT), Digested(GAUGES[0], 0, 90_000, 1, bytes(120))
    for _ in range(40):
        sizes.note(GAUGES[0], answer)

    def digests_bytes(span_ms):
        both, readings = (sizes.expected_bytes(GAUGES[1], span_ms, a) for a in (DIGESTS, READINGS))
        return both - readings

    assert abs(digests_bytes(90_000) - size_bytes(answer)) <= 2
    assert digests_bytes(1) == digests_bytes(600_000) == FIRST_DIGESTS_BYTES
