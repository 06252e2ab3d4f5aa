"""The survey's counts outlast a reboot, and never cost the query plan a byte."""

from meshjoin.net.dissemination import plan_area_bytes, plan_room_bytes
from meshjoin.node.survey import SavedSurvey
from meshjoin.wire.messages import Hello

FLASH_BYTES = 4_000
SOLICITED = Hello(5, False, ((2, 8), (9, 11)))


class Chip(bytearray):
    def read(self, offset, length):
        return bytes(self[offset : offset + length])

    def write(self, offset, data):
        self[offset : offset + len(data)] = data

    def sync(self):
        pass


def test_a_hello_after_a_reboot_has_the_counts_and_the_neighbours_that_are_new():
    chip = Chip(FLASH_BYTES)
    assert SavedSurvey(chip, FLASH_BYTES).recalled_in(SOLICITED) == SOLICITED
    SavedSurvey(chip, FLASH_BYTES).save(((0, 13), (2, 14)), plan_bytes=0)
    assert SavedSurvey(chip, FLASH_BYTES).recalled_in(SOLICITED) == Hello(
        5, True, ((0, 13), (2, 14), (9, 11))
    )
    assert not any(chip[plan_area_bytes(FLASH_BYTES) :])


def test_a_long_plan_overwrites_them_and_is_not_overwritten():
    survey = SavedSurvey(chip := Chip(FLASH_BYTES), FLASH_BYTES)
    survey.save(((2, 14),), plan_bytes=plan_room_bytes(FLASH_BYTES) - 10)
    assert not any(chip)
    survey.save(((2, 14),), plan_bytes=0)
    chip.write(0, b"\1" * (plan_area_bytes(FLASH_BYTES) - 40))
    assert survey.recalled_in(SOLICITED) == SOLICITED
