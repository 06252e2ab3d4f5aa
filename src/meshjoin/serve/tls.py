"""TLS, at both ends. The standard library does the work: it speaks versions 1.2 and 1.3, and no others."""

import re
import ssl
from pathlib import Path

from meshjoin.serve.errors import ApiError

TLS_CIPHERS = "ECDHE+AESGCM:ECDHE+CHACHA20"  # for 1.2: forward secrecy and authenticated encryption only
_CERTIFICATE = re.compile("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)


def check_identity(cert: str, key: str | None) -> None:
    """Raises OSError unless a server could use these. A service has nobody to ask for a passphrase."""
    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(cert, key, password=b"")


def pinned(cert: str) -> ssl.SSLContext:
    """Trusts the server's own certificate, which is the first in its file, and no other.

    So the name that it was issued for does not matter, and a command on the same machine can use loopback."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.load_verify_locations(cadata="".join(_CERTIFICATE.findall(Path(cert).read_text())[:1]))
    return context


def raise_if_untrusted(url: str, error: BaseException | None) -> None:
    """A certificate that fails is no outage, and trying again will not help."""
    while error and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    if isinstance(error, ssl.SSLCertVerificationError):
        advice = "For an authority of your own, name its certificate in $SSL_CERT_FILE"
        raise ApiError(f"the certificate of {url} is not trusted: {error.verify_message}. {advice}")
