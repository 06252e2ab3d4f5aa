"""What a service may ask of the emulator."""

import pytest

from meshjoin.deployment import Column, Deployment, Settings, Table
from meshjoin.service.drills import EmulatorHandle


@pytest.mark.parametrize("mm", [8.04, -3276.8])
def test_a_storm_is_refused_if_its_value_would_be_rounded_or_taken_for_null(mm, monkeypatch):
    rain = Table("rain", 10_000, 1, (Column("mm", 5, 1, nullable=True),))
    emulator = EmulatorHandle(Deployment(Settings("x", {"rain": rain}, 0, 1), ()), None)
    monkeypatch.setattr(emulator, "_ask", lambda *_: 0)
    with pytest.raises(ValueError, match="does not fit"):
        emulator.storm(0, 0, 10, 10, {"rain": {"mm": mm}})
