import threading

from meshjoin.store import scrubber


def test_the_scan_goes_on_after_an_error_that_nobody_foresaw(monkeypatch):
    class Copies:
        scans = 0

        def repair(self):
            pass

        def scrub(self):
            self.scans += 1
            if self.scans == 1:
                raise MemoryError
            closed.set()

    monkeypatch.setattr(scrubber, "LEAST_REST_S", 0)
    copies, closed = Copies(), threading.Event()
    scrubber._run(lambda: copies, closed)
    assert copies.scans == 2
