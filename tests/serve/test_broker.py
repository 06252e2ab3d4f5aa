import pytest

from meshjoin.serve.broker import Broker


def test_an_address_may_hold_credentials_and_a_prefix():
    assert Broker.parse("mqtt://hub") == Broker("hub", 1883, False, None, None, "meshjoin")
    assert Broker.parse("mqtts://ann:p%40ss@hub/flood/north/") == Broker(
        "hub", 8883, True, "ann", "p@ss", "flood/north"
    )


@pytest.mark.parametrize(
    "url", ["hub:1883", "http://hub", "mqtt://", "mqtt://hub:port", "mqtt://hub/a/#", "mqtt://hub/+"]
)
def test_a_wrong_address_is_refused(url):
    with pytest.raises(ValueError):
        Broker.parse(url)
