"""What lets a gateway and its base know each other: the base's certificate, and the gateway's token."""

import os
import secrets
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, NamedTuple, Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID
from pydantic import BaseModel, Field, ValidationError

from meshjoin import disk

# It is pinned, and replaced by hand. An expiry would only cut the mesh off on some wet night.
VALID_FROM, VALID_UNTIL = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, tzinfo=UTC)


class Credentials(BaseModel):
    """One gateway's."""

    node: int
    token: Annotated[str, Field(min_length=16)]
    certificate: str

    @classmethod
    def new(cls, node: int, certificate: str) -> Self:
        return cls(node=node, token=secrets.token_hex(16), certificate=certificate)

    @classmethod
    def load(cls, path: Path) -> Self:
        try:
            return cls.model_validate_json(path.read_bytes())
        except ValidationError:
            raise OSError(f"{path} is damaged: it should hold a node, a token and a certificate") from None

    def save(self, path: Path) -> None:
        disk.put(path, f"{self.model_dump_json(indent=1)}\n".encode(), mode=0o600)

    def admit(self, node: int, token: bytes) -> bool:
        return secrets.compare_digest(token, self.token.encode()) and node == self.node


def make_certificate(path: Path, hosts: Sequence[x509.GeneralName] = ()) -> str:
    """Writes a new key, with its self-signed certificate. Returns the certificate."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "meshjoin base")])
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), x509.random_serial_number(), VALID_FROM, VALID_UNTIL
    )
    if hosts:
        builder = builder.add_extension(x509.SubjectAlternativeName(hosts), critical=False)
    pem = serialization.Encoding.PEM
    certificate = builder.sign(key, hashes.SHA256()).public_bytes(pem)
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    disk.put(path, secret + certificate, mode=0o600)
    return certificate.decode()


class ServerKey(NamedTuple):
    """A certificate and its key as they were at the start. Their files may since be half renewed."""

    pem: bytes

    @classmethod
    def read(cls, path: Path, key_path: Path) -> "ServerKey":
        """Raises OSError."""
        server_tls(path, key_path)
        return cls(path.read_bytes() + b"\n" + key_path.read_bytes() * (key_path != path))

    def tls(self) -> ssl.SSLContext:
        with open(os.memfd_create("key"), "wb") as file:  # `ssl` reads only files
            file.write(self.pem)
            file.flush()
            return server_tls(Path(f"/proc/self/fd/{file.fileno()}"))


def server_tls(path: Path, key_path: Path | None = None) -> ssl.SSLContext:
    """By default the key is in the certificate's file. Nobody is there to type a password for it."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.minimum_version = ssl.TLSVersion.TLSv1_2
    try:
        tls.load_cert_chain(path, key_path, password="")
    except OSError as error:
        files = f"{path} and {key_path}" if key_path else path
        raise OSError(f"{files} should hold a certificate and its key, with no password: {error}") from None
    return tls
