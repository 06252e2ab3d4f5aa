"""What the commands that serve the API share: TLS, and the refusal to do without it beyond this machine."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from meshjoin.serve.access import Access
from meshjoin.serve.tls import check_identity

TlsCert = Annotated[
    Path | None,
    Option(exists=True, dir_okay=False, help="Serve HTTPS with this certificate and its chain, in PEM."),
]
TlsKey = Annotated[
    Path | None,
    Option(exists=True, dir_okay=False, help="Its private key, in PEM.", show_default="in the same file"),
]
AllowPlainHttp = Annotated[
    bool,
    Option("--allow-plain-http", help="Serve beyond loopback without TLS, as behind a proxy that adds it."),
]


def secured(access: Access, cert: Path | None, key: Path | None, allow_plain_http: bool) -> Access:
    """Given no certificate, it keeps the one that it had: a restart never drops TLS by an oversight."""
    if key and not cert:
        raise typer.BadParameter("a key needs its --tls-cert", param_hint="--tls-key")
    if cert:
        access = replace(access, tls_cert=str(cert.absolute()), tls_key=str(key.absolute()) if key else None)
    elif allow_plain_http:
        access = replace(access, tls_cert=None, tls_key=None)
    if access.tls_cert:
        try:
            check_identity(access.tls_cert, access.tls_key)
        except OSError as error:
            problem = f"{access.tls_cert} is not a certificate with its own, unencrypted key: {error}"
            raise typer.BadParameter(problem, param_hint="--tls-cert") from None
    elif not (access.is_loopback or allow_plain_http):
        raise typer.BadParameter(
            f"plain HTTP on {access.host} would show every token to the network. "
            "Give --tls-cert and --tls-key, or else --allow-plain-http",
            param_hint="--host",
        )
    return access
