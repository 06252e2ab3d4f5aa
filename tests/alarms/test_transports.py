import base64
import hmac
import ssl
from contextlib import closing

import pytest
from aiosmtpd.smtp import AuthResult

from meshjoin.alarms.model import Channel, Message
from meshjoin.alarms.transports import PartlyDelivered, Undelivered, deliver, transport_for
from tests.alarms.receivers import Mailbox, Subscriber
from tests.serve.certificates import issue
from tests.serve.meshes import eventually
from tests.serve.test_mqtt import Mosquitto

MESSAGE = Message(id="ab12-m7", subject="Flood at Llŷn Ford", text="Llŷn Ford: 9 mm", created_ms=0, alarms=[])


def test_a_webhook_is_signed_as_standard_webhooks_are(webhook):
    deliver(Channel(url=webhook.url, secret="whsec_" + base64.b64encode(b"key").decode()), MESSAGE)
    [(headers, body)] = webhook.requests
    signed = f"ab12-m7.{headers['webhook-timestamp']}.".encode() + body
    assert (
        headers["webhook-signature"]
        == "v1," + base64.b64encode(hmac.digest(b"key", signed, "sha256")).decode()
    )
    assert (headers["webhook-id"], Message.model_validate_json(body)) == (MESSAGE.id, MESSAGE)


@pytest.mark.parametrize("status", [302, 404, 503])
def test_only_success_counts_as_delivery(webhook, status):
    webhook.answer = lambda: status
    with pytest.raises(Undelivered, match=str(status)):
        deliver(Channel(url=webhook.url), MESSAGE)


def test_an_email_has_the_same_id_each_time(mailbox):
    for _ in range(2):
        deliver(Channel(url=mailbox.url), MESSAGE)
    seen = {(mail["Message-ID"], mail["Subject"], mail.get_content().strip()) for mail in mailbox.messages}
    assert (len(mailbox.messages), seen) == (2, {("<ab12-m7@tarrow.example>", MESSAGE.subject, MESSAGE.text)})


def test_one_bad_address_does_not_stop_the_others_but_is_named(mailbox):
    with pytest.raises(PartlyDelivered, match="gone@"):
        deliver(Channel(url=f"{mailbox.url},gone@tarrow.example"), MESSAGE)
    assert len(mailbox.messages) == 1


def test_an_email_goes_over_tls_with_a_password_and_only_to_a_server_that_is_trusted(tmp_path, monkeypatch):
    def check(_server, _session, _envelope, _mechanism, given):
        return AuthResult(success=given == (b"base", b"p@ss"))

    files, context = issue(tmp_path / "tls"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(files.cert, files.key)
    with closing(Mailbox(tls_context=context, auth_required=True, authenticator=check)) as mailbox:
        channel = Channel(
            url=mailbox.url.replace("smtp://127.0.0.1", "smtp+starttls://base:p%40ss@localhost")
        )
        with pytest.raises(Undelivered, match="CERTIFICATE_VERIFY_FAILED"):
            deliver(channel, MESSAGE)
        monkeypatch.setenv("SSL_CERT_FILE", str(files.authority))
        deliver(channel, MESSAGE)
        assert len(mailbox.messages) == 1


def test_starttls_is_never_skipped(mailbox):
    with pytest.raises(Undelivered, match="STARTTLS"):
        deliver(Channel(url=mailbox.url.replace("smtp://", "smtp+starttls://base:pw@")), MESSAGE)
    assert not mailbox.messages


def test_mqtt_counts_as_delivered_only_once_the_broker_has_it(tmp_path):
    with closing(Mosquitto(tmp_path)) as broker, closing(Subscriber(broker.port)) as subscriber:
        deliver(Channel(url=subscriber.url), MESSAGE)
        assert eventually(lambda: subscriber.messages) == [MESSAGE.model_dump()]
        broker.stop()
        with pytest.raises(Undelivered):
            deliver(Channel(url=subscriber.url), MESSAGE)


def test_any_other_url_goes_through_apprise(webhook):
    channel = Channel(url=webhook.url.replace("http://", "json://"))
    deliver(channel, MESSAGE)
    assert [(m["title"], m["message"]) for m in webhook.messages] == [(MESSAGE.subject, MESSAGE.text)]
    webhook.answer = lambda: 500
    with pytest.raises(Undelivered):
        deliver(channel, MESSAGE)


@pytest.mark.parametrize(
    "url",
    [
        "https://user:s3cret@hooks.example/s3cret?key=s3cret",
        "smtps://user:s3cret@mail.example?from=a@b.example&to=c+duty@b.example",
        "mqtts://user:s3cret@broker.example/tarrow",
        "pover://s3cret@s3cret",
    ],
)
def test_no_secret_is_shown(url):
    assert "s3cret" not in transport_for(Channel(url=url)).shown


@pytest.mark.parametrize(
    "url", ["", "duty desk", "http://", "http://a:b", "smtp://mail", "mqtt://b/a/+", "x://y"]
)
def test_a_url_that_could_never_work_is_refused(url):
    with pytest.raises(ValueError, match=r"."):
        transport_for(Channel(url=url))
