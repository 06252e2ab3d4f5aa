"""Four channels on which nothing is scheduled: frames collide, and a radio hears only while it listens.

Each radio has its own `SampledMac`, which decides when to listen and to send. The medium only carries what is
sent to the chips in earshot, and settles a frame's fate as its last bit goes out. Energy is sensed over any
link, however lossy, just as it interferes over any. A radio that goes off the air loses what it was sending
and all that it had queued, and starts again with a new MAC.
"""

from collections import deque
from functools import partial
from random import Random

from meshjoin.deployment import Deployment
from meshjoin.emulator.agenda import Agenda
from meshjoin.emulator.links import Links, links_of
from meshjoin.emulator.medium import LoggedFrame, LoggedSpan, Medium, Transceiver
from meshjoin.emulator.sampled_radio import SampledRadio
from meshjoin.net.sampled import SampledMac
from meshjoin.scenario.model import Air, Scenario, ScenarioError
from meshjoin.wire.frame import BROADCAST, OWN_RADIO, Frame

CLOSE_BOOKS_EVERY_US = 60_000_000  # so that a run that is killed has logged nearly all its samples


class Transmission:
    def __init__(
        self, sender: SampledRadio, from_us: int, start_us: int, frame: Frame | None, is_ack: bool
    ) -> None:
        self.sender, self.channel, self.interruptions = sender, sender.channel, sender.interruptions
        self.from_us, self.start_us, self.frame, self.is_ack = from_us, start_us, frame, is_ack
        self.audience: list[SampledRadio] = []


class SampledMedium(Medium):
    def __init__(
        self,
        deployment: Deployment,
        links: Links,
        agenda: Agenda,
        rng: Random,
        log: list[LoggedFrame],
        air: Air,
    ) -> None:
        self._settings = settings = deployment.settings
        super().__init__(settings.radio, links, agenda, rng, log, air)
        self._rng, self._wait_us = rng, 1000 * settings.radio.hop_wait_ms
        on_mains = set(deployment.registry.nodes_at(deployment.gateways))
        self._chips = {
            node: SampledRadio(node, listeners, settings.radio, node in on_mains, agenda, self)
            for node, listeners in links.items()
        }
        self.transceivers.update(self._chips)
        self._in_earshot = {node: [self._chips[other] for other in others] for node, others in links.items()}
        self._tick()

    def hand_over(self, sender: Transceiver, frame: Frame, queued_us: int) -> None:
        if frame.dst == OWN_RADIO:
            sender.load_keys(frame)
            return
        if len(frame.payload) >= len(self._airtime_us):
            raise ValueError(
                f"node {sender.node} handed over {len(frame.payload)} bytes, more than a frame holds"
            )
        chip = self._chips[sender.node]
        if chip.mac is None or sender is not chip:
            self._fail(sender, frame.dst)
        else:
            chip.queued_us.setdefault(frame.dst, deque()).append(queued_us)
            chip.mac.transmit(frame)

    def radiate(
        self, sender: SampledRadio, from_us: int, start_us: int, frame: Frame | None, is_ack: bool
    ) -> int:
        end_us = start_us + (self._airtime_us[len(frame.payload)] if frame else 0)
        transmission = Transmission(sender, from_us, start_us, frame, is_ack)
        self._agenda.at(from_us, self._begin, transmission, end_us)
        if frame:
            self._agenda.at(end_us, self._end, transmission)
        else:
            self._agenda.at(end_us, self._end_tone, transmission)
        return end_us

    def log_span(self, span: LoggedSpan) -> None:
        self.spans.append(span)

    def on_switched(self, chip: SampledRadio) -> None:
        chip.mac = None
        if chip.on:
            hear, report = partial(self._hear, chip), partial(self._sent, chip)
            chip.mac = SampledMac(chip.node, self._settings, chip.has_mains, chip, self._rng, hear, report)
        for dst, queue in chip.queued_us.items():
            for _ in queue:
                self._fail(chip, dst)
        chip.queued_us.clear()

    def _begin(self, transmission: Transmission, end_us: int) -> None:
        sender = transmission.sender
        if sender.interruptions == transmission.interruptions:
            for chip in self._in_earshot[sender.node]:
                if chip.partitions == sender.partitions:
                    chip.meet(transmission.channel, end_us)
                    transmission.audience.append(chip)

    def _end_tone(self, transmission: Transmission) -> None:
        for chip in transmission.audience:
            if chip.is_listening(transmission.channel):
                chip.fall_quiet(None, False)

    def _end(self, transmission: Transmission) -> None:
        sender, frame, channel = transmission.sender, transmission.frame, transmission.channel
        assert frame is not None
        start_us, is_ack = transmission.start_us, transmission.is_ack
        listeners = [chip for chip in transmission.audience if chip.is_listening(channel)]
        heard: list[int] = []
        if sender.interruptions == transmission.interruptions:
            heard = [chip.node for chip in listeners if self._hears(chip, transmission, frame.dst)]
            queued_us = start_us if is_ack else sender.queued_us[frame.dst][0]
            sender.close_books()
            for node in heard:  # so that no log has a frame without the spans that pay for it
                self._chips[node].close_books()
            self._log.append(
                (
                    queued_us,
                    start_us,
                    sender.node,
                    frame.dst,
                    frame.payload,
                    is_ack,
                    heard,
                    frame.counter,
                    frame.tag,
                    channel,
                )
            )
            if self.eavesdropper and not is_ack:
                self.eavesdropper(frame)
        for chip in listeners:
            chip.fall_quiet(frame if chip.node in heard else None, is_ack and chip.node in heard)

    def _hears(self, chip: SampledRadio, transmission: Transmission, dst: int) -> bool:
        sender, start_us = transmission.sender, transmission.start_us
        return (
            (dst == BROADCAST or dst == chip.node)
            and chip.partitions == sender.partitions
            and chip.has_received(transmission.channel, transmission.from_us, start_us)
            and self._loss.delivers(sender.node, chip.node, sender.links[chip.node], start_us)
        )

    def _hear(self, chip: SampledRadio, frame: Frame) -> None:
        self._agenda.at(self._agenda.now_us, chip.listener.hear, frame)

    def _sent(self, chip: SampledRadio, dst: int, is_acked: bool) -> None:
        chip.queued_us[dst].popleft()
        if not chip.queued_us[dst]:
            del chip.queued_us[dst]
        self._agenda.at(self._agenda.now_us, self._report, chip, chip.resets, dst, is_acked)

    def _fail(self, sender: Transceiver, dst: int) -> None:
        """Reports a failed send as late as a try would, so that a program that retries at once does not
        spin."""
        self._agenda.at(self._agenda.now_us + self._wait_us, self._report, sender, sender.resets, dst, False)

    def _tick(self) -> None:
        """Closes the books at intervals, and as the warm-up and the last window end, by which the samples are
        divided."""
        self.close_books()
        now_us, settings = self._agenda.now_us, self._settings
        due_us = now_us + CLOSE_BOOKS_EVERY_US, 1000 * settings.warmup_ms, 1000 * settings.duration_ms
        self._agenda.at(min(each for each in due_us if each > now_us), self._tick)


def medium_for(
    scenario: Scenario, scheduled: type[Medium], agenda: Agenda, rng: Random, log: list[LoggedFrame]
) -> Medium:
    radio, links = scenario.deployment.settings.radio, links_of(scenario)
    if radio.is_sampled and scheduled is Medium:
        return SampledMedium(scenario.deployment, links, agenda, rng, log, scenario.air)
    require_scheduled(scenario)
    return scheduled(radio, links, agenda, rng, log, scenario.air)


def require_scheduled(scenario: Scenario) -> None:
    """For a driver that cuts time into slices of the hop latency, which binds no sampled radio."""
    if scenario.deployment.settings.radio.is_sampled:
        problem = 'a radio with mac = "sampled" cannot be shared among workers: use --workers 0'
        raise ScenarioError.at(scenario.folder, None, problem)
