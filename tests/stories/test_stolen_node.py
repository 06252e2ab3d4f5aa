"""A node is stolen, and the base shuts it out. The thief has all that the node held, and a radio."""

from collections import Counter
from random import Random

import pytest

from meshjoin.deployment import MacKind, Radio
from meshjoin.net.timekeeper import OFFERS, pulse_us
from meshjoin.wire.clear import KeyAsk, KeyOffer, KeyPage, clear_frame, read_clear
from meshjoin.wire.frame import CLEAR
from meshjoin.wire.keyring import Edition
from meshjoin.wire.time_frames import Standing
from tests.support.mesh import FLASH_FLOOD, STORM, WARMUP_S, columns_of, line_of
from tests.support.thief import Thief, revoke
from tests.support.wired import WIRED

STOLEN, OVER_S, SHOWN_S = 3, 152, 210
OTHERS = [0, 1, 2, 4, 5, 6, 7]


def valley(seconds=900, **options):
    return columns_of("base", "relay relay", "relay relay", "rain soil soil", seconds=seconds, **options)


def robbed(mesh):
    mesh.running(FLASH_FLOOD).measure(**STORM)
    mesh.fault("crash", STOLEN)
    return mesh.run_to(WARMUP_S + 60), Thief(mesh, STOLEN)


def wait(mesh, seconds):
    mesh.run_to(mesh.now_s + seconds)


@pytest.mark.parametrize("radio", [Radio(), Radio(mac=MacKind.SAMPLED)], ids=["scheduled", "sampled"])
def test_a_revoked_key_is_soon_useless_everywhere_and_no_window_suffers(radio):
    mesh, thief = robbed(valley(radio=radio))
    assert thief.is_heard_by(OTHERS, posing_as=STOLEN) == OTHERS
    revoke(mesh, STOLEN)
    assert mesh.base.keys.lacking == OTHERS[1:]
    wait(mesh, OVER_S)
    thief.take_in(mesh.base.keys.bulletin)
    assert thief.is_heard_by(OTHERS) == []
    frames = []
    mesh.simulation.eavesdrop(frames.append)
    wait(mesh, SHOWN_S - OVER_S)
    assert frames and not any(map(thief.can_read, frames))
    assert mesh.base.keys.lacking == []
    mesh.keeps_every_promise()
    assert not any(report.missing for report in mesh.reports())


def test_nothing_is_sent_for_keys_before_a_change_or_after_it():
    (mesh, _), frames = robbed(valley()), []
    mesh.simulation.eavesdrop(lambda frame: frame.key == CLEAR and frames.append(mesh.now_s))
    revoke(mesh.run_to(400), STOLEN)
    mesh.keeps_every_promise()
    assert min(frames) >= 400 and max(frames) < 400 + 2 * OVER_S and len(frames) < 15 * len(OTHERS)


@pytest.mark.parametrize("kind", ["sleep", "crash", "pause", "partition"])
def test_a_node_that_missed_two_changes_is_listed_and_rejoins_by_itself_with_the_base_down(kind):
    mesh, thief = robbed(valley(seconds=1_200))
    mesh.fault(kind, 5, for_s=500)
    revoke(mesh, STOLEN)
    wait(mesh, 200)
    revoke(mesh, 1)
    mesh.fault("crash", 1)
    wait(mesh, SHOWN_S)
    assert mesh.base.keys.lacking == [5]
    mesh.fault("crash", 0, for_s=150)
    wait(mesh, 149)
    assert thief.is_heard_by([5]) == [] and mesh.node(5)._transport._seal.ring.edition.serial == 2
    wait(mesh, 60)
    assert mesh.base.keys.lacking == []
    mesh.keeps_every_promise()


@pytest.mark.parametrize("kind", ["crash", "wipe", "rollback"])
def test_no_loss_of_power_or_flash_takes_the_mesh_back_to_the_stolen_key(kind):
    mesh, thief = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, OVER_S)
    mesh.fault(kind, *OTHERS[1:], for_s=5)
    wait(mesh, 5)
    assert thief.is_heard_by(OTHERS) == []
    mesh.keeps_every_promise()


@pytest.mark.parametrize("after_s", [0.2, 1, 30, 125])
def test_a_power_cut_of_everything_in_the_midst_of_a_change_only_hastens_it(after_s):
    mesh, thief = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, after_s)
    mesh.fault("crash", *OTHERS, for_s=5)
    wait(mesh, OVER_S + 5)
    assert thief.is_heard_by(OTHERS) == []
    mesh.keeps_every_promise()


@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_base_that_loses_its_store_and_its_gateways_keys_learns_of_the_theft_from_the_mesh(kind):
    mesh, thief = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, OVER_S)
    mesh.fault(kind, 0, for_s=10)
    wait(mesh, 30)
    assert mesh.base.keys.change[:2] == (1, (STOLEN,)) and thief.is_heard_by(OTHERS) == []
    mesh.keeps_every_promise()


def test_if_it_first_shuts_out_another_node_the_mesh_refuses_that_key_and_both_end_up_shut_out():
    mesh, thief = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, OVER_S)
    mesh.fault("wipe", 0, for_s=10)
    mesh.fault("sleep", 0, for_s=40)
    mesh.fault("crash", 1)
    wait(mesh, 20)
    revoke(mesh, 1)
    thief.take_in(mesh.base.keys.bulletin)
    assert thief.is_heard_by([2, 4, 5, 6, 7]) == []
    wait(mesh, 60 + OVER_S)
    assert mesh.base.keys.change[:2] == (2, (1, STOLEN))
    thief.take_in(mesh.base.keys.bulletin)
    assert thief.is_heard_by([0, 2, 4, 5, 6, 7]) == []
    mesh.keeps_every_promise()


def test_a_gateway_on_a_wire_is_given_the_change_when_its_wire_is_back_and_gives_it_to_a_base_that_lost_it():
    mesh, thief = robbed(valley().with_software(WIRED))
    (wired := mesh.base).cut()
    wired.base.keys.revoke(mesh.simulation.now_ms, [STOLEN])
    wait(mesh, 30)
    assert wired.base.keys.over_ms is None
    wired.plug_in(mesh.simulation.now_ms)
    wait(mesh, SHOWN_S)
    assert wired.base.keys.lacking == [] == thief.is_heard_by(OTHERS[1:])
    wired.base.store.put_state("keys", None)
    wired.kill_base()
    wired.start_base(mesh.simulation.now_ms)
    wait(mesh, 3)
    assert wired.base.keys.change[:2] == (1, (STOLEN,))


def test_the_most_that_can_be_stolen_still_leave_the_rest_their_key():
    mesh, thief = robbed(valley(seconds=1_500))
    revoke(mesh, STOLEN, *Random(1).sample(range(8, 65_535), 319))
    mesh.run_to(mesh.base.keys.shown_ms / 1000 + 30)
    assert mesh.base.keys.lacking == [] == thief.is_heard_by(OTHERS)
    mesh.keeps_every_promise()


def test_a_stolen_node_that_runs_on_is_named_and_costs_its_neighbours_nothing():
    mesh = valley().running(FLASH_FLOOD)
    mesh.measure(**STORM)
    revoke(mesh, 7)
    wait(mesh, 2 * OVER_S)
    frames, since_ms = [], mesh.simulation.now_ms
    mesh.simulation.eavesdrop(frames.append)
    wait(mesh, 300)
    assert not [frame for frame in frames if frame.key == CLEAR]
    assert {tuple(report.missing) for report in mesh.reports() if report.window_start > since_ms} == {(7,)}


def test_a_false_time_that_a_thief_has_told_does_not_outlast_him():
    mesh = line_of("base", "relay", "rain", "soil", "relay", seconds=3_900).drifting(40)
    mesh.running(FLASH_FLOOD).measure(**STORM)
    clock, day_us = mesh.run_to(1_100).simulation.world.motes[4].clock, 86_400_000_000
    keeper = clock.keeper
    keeper.reckoning = keeper.reckoning._replace(time_us=keeper.reckoning.time_us + day_us)
    keeper._standing = Standing(keeper._standing.pulse + day_us // pulse_us(mesh.deployment.settings), 0)
    keeper._offer_at_us, keeper._offers_left = clock._noted_us() + 1, OFFERS
    clock._settle()
    mesh.run_to(1_300).fault("crash", 4)
    revoke(mesh, 4)
    assert mesh.run_to(4_100).story_of(3_990) == [(9, {})] and not mesh.base.keys.lacking


def test_a_node_is_listed_until_it_has_the_key_though_a_relay_that_rejoins_has_old_word_of_it():
    mesh = line_of("base", "relay", "relay", "rain", "soil", seconds=900).running(FLASH_FLOOD)
    mesh.measure(**STORM)
    mesh.run_to(300).fault("partition", 2, 3, 4, for_s=245)
    revoke(mesh, 9)
    mesh.run_to(420).fault("crash", 3, for_s=2)
    mesh.run_to(544).fault("crash", 3)
    assert Thief(mesh.run_to(800), 9).is_heard_by([1, 2, 4]) == [4]
    assert 4 in mesh.base.keys.lacking


def test_a_node_that_has_the_key_and_misses_the_roll_call_is_asked_once_it_is_heard():
    mesh, _ = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, OVER_S)
    mesh.fault("pause", 5, for_s=100)
    wait(mesh, 99)
    assert mesh.base.keys.lacking == [5]
    wait(mesh, 90)
    assert mesh.base.keys.lacking == []
    mesh.keeps_every_promise()


def test_a_statement_of_an_earlier_key_takes_no_node_off_the_list():
    mesh, _ = robbed(valley())
    revoke(mesh, STOLEN)
    wait(mesh, SHOWN_S)
    [earlier] = mesh.node(5)._transport.rekeying.statement()
    mesh.fault("crash", 5)
    revoke(mesh, 9)
    wait(mesh, SHOWN_S)
    mesh.base._inbox.take_fact(mesh.simulation.now_ms, 5, earlier)
    wait(mesh, 5)
    assert mesh.base.keys.lacking == [5]


def test_what_a_node_sends_in_answer_to_forged_offers_of_a_key_leaves_it_a_season():
    """To hear them costs nothing here."""
    radio = Radio(mac=MacKind.SAMPLED)
    mesh = line_of("base", "relay", "rain", "soil", seconds=1_500, radio=radio).running(FLASH_FLOOD)
    before_mj = mesh.run_to(600).radio_mj(2)
    for at_s in range(600, 1_600, 10):
        offer = KeyOffer(Edition(9, 94, at_s), 0, False)
        mesh.run_to(at_s).simulation.inject_frame(2, clear_frame(1, 0, offer))
    j_a_day = (mesh.radio_mj(2) - before_mj) * 86.4 / 1_000
    assert mesh.deployment.settings.hardware.battery_j / j_a_day >= 180


def test_a_node_whose_ration_forgeries_have_emptied_still_gets_a_new_key_in_time():
    mesh = line_of("base", "relay", "rain", "soil", seconds=1_200).running(FLASH_FLOOD)
    for at_s in range(300, 700, 2):
        offer = KeyOffer(Edition(9, 94, at_s), 0, False)
        mesh.run_to(at_s).simulation.inject_frame(2, clear_frame(1, 0, offer))
    revoke(mesh, 9)
    assert Thief(mesh.run_to(1_000), 9).is_heard_by([1, 2, 3]) == []
    mesh.keeps_every_promise()


def with_a_long_bulletin():
    """Returns a settled mesh on the sampled radio, and what node 2 says of keys from now on."""
    radio, said = Radio(mac=MacKind.SAMPLED), []
    mesh = line_of("base", "relay", "rain", "soil", seconds=1_500, radio=radio).running(FLASH_FLOOD)
    revoke(mesh, *range(1_000, 21_000, 1_000))
    mesh.run_to(600).simulation.eavesdrop(
        lambda frame: said.append(read_clear(frame)) if (frame.src, frame.key) == (2, CLEAR) else None
    )
    return mesh, said


def test_a_neighbour_that_stays_behind_is_answered_ever_more_rarely_and_then_promptly_again():
    mesh, said = with_a_long_bulletin()
    behind = clear_frame(3, 0, KeyOffer(Edition(), 0, True))
    for at_s in range(600, 900):
        mesh.run_to(at_s).simulation.inject_frame(2, behind)
    assert 5 <= len(said) <= 12
    mesh.run_to(1_200)
    said.clear()
    for at_s in (1_200, 1_203):
        mesh.run_to(at_s).simulation.inject_frame(2, behind)
    mesh.run_to(1_206)
    assert len(said) == 2


def test_a_bulletin_is_served_to_each_of_ten_neighbours_that_missed_it():
    mesh, said = with_a_long_bulletin()
    ask = KeyAsk(2, Edition.of(mesh.base.keys.bulletin).check, 0, 2**32 - 1)
    for at_s in range(600, 1_200, 60):
        mesh.run_to(at_s).simulation.inject_frame(2, clear_frame(3, 0, ask))
    mesh.run_to(1_200)
    copies = Counter(each.number for each in said if isinstance(each, KeyPage))
    assert len(copies) > 12 and set(copies.values()) == {10}
