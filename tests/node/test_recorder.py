from meshjoin.emulator.flash import Chip
from meshjoin.node.recorder import KEPT_ROUNDS, SLOT_BYTES, Recorder, recorded_bytes
from meshjoin.wire.messages import Packed

NODE, FLASH_BYTES, ROUND_MS = 7, 262_144, 30_000


def batch(number, size_bytes=100):
    return Packed(NODE, number * ROUND_MS, 0xC0FFEE, bytes([number]) * size_bytes)


def recorded(*batches):
    chip = Chip.in_memory(FLASH_BYTES)
    for each in batches:
        Recorder(NODE, chip, FLASH_BYTES).record(each._replace(node=0), ROUND_MS)
    chip.cut_power()
    return chip


def replayed(chip, first, last, most_bytes=10_000):
    return Recorder(NODE, chip, FLASH_BYTES).replay(
        (first - 1) * ROUND_MS, last * ROUND_MS, ROUND_MS, most_bytes
    )


def test_the_batches_of_a_span_outlast_a_reboot_and_come_oldest_first():
    assert replayed(recorded(*map(batch, (1, 2, 4, 5))), 2, 4) == [batch(2), batch(4)]


def test_an_answer_has_as_many_as_fit_and_at_least_one():
    chip = recorded(*map(batch, (1, 2, 3)))
    assert replayed(chip, 1, 3, most_bytes=250) == [batch(1), batch(2)]
    assert replayed(chip, 1, 3, most_bytes=50) == [batch(1)]


def test_a_slot_that_has_been_written_over_is_not_taken_for_its_old_round():
    assert replayed(recorded(batch(1), batch(2), batch(1 + KEPT_ROUNDS)), 1, 2) == [batch(2)]


def test_a_damaged_slot_is_left_out():
    chip = recorded(batch(1), batch(2))
    chip.write(FLASH_BYTES - recorded_bytes(FLASH_BYTES) + SLOT_BYTES + 50, b"?")
    assert replayed(chip, 1, 2) == [batch(2)]


def test_a_batch_that_is_too_large_harms_no_other():
    assert replayed(recorded(batch(2), batch(1, SLOT_BYTES)), 1, 2) == [batch(2)]


def test_a_small_chip_is_left_to_the_log():
    assert recorded_bytes(FLASH_BYTES // 2) == 0
    assert Recorder(NODE, Chip.in_memory(1_024), 1_024).replay(0, 10 * ROUND_MS, ROUND_MS, 900) == []
