"""The constructions that the mesh's keys are used with. Each is one call of the cryptography library."""

from functools import lru_cache

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.cmac import CMAC
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap, aes_key_wrap

KEY_BYTES, WRAPPED_BYTES, PUBLIC_BYTES, SIGNATURE_BYTES = 16, 24, 32, 64


def derive(key: bytes, purpose: bytes) -> bytes:
    """Another key, which tells nothing of this one, or of those for other purposes: AES-CMAC, RFC 4493."""
    mac = CMAC(AES(key))
    mac.update(purpose)
    return mac.finalize()


def wrap(key: bytes, secret: bytes) -> bytes:
    """AES key wrap, RFC 3394."""
    return aes_key_wrap(key, secret)


def unwrap(key: bytes, wrapped: bytes) -> bytes:
    return aes_key_unwrap(key, wrapped)


def public_key(seed: bytes) -> bytes:
    """Ed25519, RFC 8032."""
    return Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()


def sign(seed: bytes, text: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(seed).sign(text)


def is_signed(public: bytes, text: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, text)
    except InvalidSignature:
        return False
    return True


def encrypt(key: bytes, tag_bytes: int, nonce: bytes, plain: bytes, header: bytes) -> bytes:
    """AES-CCM, RFC 3610. The tag comes last."""
    return _ccm(key, tag_bytes).encrypt(nonce, plain, header)


def decrypt(key: bytes, tag_bytes: int, nonce: bytes, sealed: bytes, header: bytes) -> bytes | None:
    try:
        return _ccm(key, tag_bytes).decrypt(nonce, sealed, header)
    except InvalidTag:
        return None


def authenticate(key: bytes, purpose: bytes, text: bytes) -> bytes:
    """AES-CMAC, under the key that is derived for that purpose."""
    mac = _cmac(key, purpose).copy()
    mac.update(text)
    return mac.finalize()


@lru_cache(maxsize=16)
def _ccm(key: bytes, tag_bytes: int) -> AESCCM:
    return AESCCM(key, tag_bytes)


@lru_cache(maxsize=16)
def _cmac(key: bytes, purpose: bytes) -> CMAC:
    return CMAC(AES(derive(key, purpose)))
