"""The `--dir` folder: where the controllers are, and the secret that admits its holder.

A *granted* folder has a credential in place of the secret. It serves for launching and for looking.
"""

from __future__ import annotations

import hmac
import ipaddress
import os
import secrets
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Literal

import msgspec

from timeweave.errors import InputError
from timeweave.remote import credentials
from timeweave.remote.durable import make_folder, sync_folder, write_durably

MIN_SECRET_LENGTH = 32
AGENT_SOCKETS = "agents"
GRANTS_FILE = "grants.json"
IDENTITIES = "identities"
CREDENTIAL_FORMAT = 2


class _Settings(msgspec.Struct):
    format: Literal[1]
    controllers: list[str]
    tls: bool
    sockets: bool


class _Credential(msgspec.Struct):
    token: str
    locator: bytes  # the key from which the names of agents' sockets are made
    format: int = 1  # releases up to 0.6 wrote none


def split_address(address: str) -> tuple[str, int]:
    """The host and port of `host:port` or `[IPv6]:port`."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise InputError(f"address {address!r} is not host:port")
    return host.strip("[]"), int(port)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@lru_cache(64)
def _derive(secret: bytes, purpose: str) -> bytes:
    return hmac.digest(secret, purpose.encode(), "sha256")


def _identity(secret: bytes) -> str:
    return _derive(secret, "identity").hex()[:16]


class StateDir:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        try:
            text = (self.path / "cluster.json").read_text("utf-8-sig")
            settings = msgspec.json.decode(text, type=_Settings)
            self._secret, self._credential = b"", self._read_credential()
            if not self._credential:
                self._secret = (self.path / "secret").read_bytes().strip()
        except FileNotFoundError as error:
            raise InputError(
                f"{self.path} is not a cluster's folder: it has no {Path(error.filename).name}. "
                "`timeweave up` or `timeweave init` makes one"
            ) from None
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InputError(f"{self.path / 'cluster.json'}: {error}") from None
        if not self._credential and len(self._secret) < MIN_SECRET_LENGTH:
            raise InputError(f"{self.path / 'secret'}: under {MIN_SECRET_LENGTH} characters")
        self.controllers = settings.controllers
        self.owner = credentials.named_in(self._credential.token) if self._credential else ""
        self.tls = settings.tls
        self.sockets = settings.sockets
        self.ca_file = self.path / "ca.pem"
        self.cert_file = self.path / "cert.pem"
        self.key_file = self.path / "key.pem"

    @classmethod
    def create(
        cls,
        path: str | os.PathLike[str],
        controllers: Sequence[str],
        tls: bool = False,
        sockets: bool = True,
        former: Sequence[str] = (),
    ) -> StateDir:
        """Write a folder with a new secret, replacing any that is there.

        `sockets` says that the controllers share this machine, and that commands reach them
        through Unix sockets in the folder, which work across network namespaces. `former` are the
        identities of the cluster's earlier secrets.
        """
        hosts = [split_address(address)[0] for address in controllers]
        settings = _Settings(1, list(controllers), tls, sockets)
        secret = secrets.token_hex(32).encode()
        identities = "".join(f"{each}\n" for each in (*former, _identity(secret)))
        files = {IDENTITIES: identities.encode(), "secret": secret + b"\n"}
        if tls:
            from timeweave.remote.certificates import make_certificates

            files["ca.pem"], files["cert.pem"], files["key.pem"] = make_certificates(hosts)
        files["cluster.json"] = msgspec.json.format(msgspec.json.encode(settings)) + b"\n"
        make_folder(Path(path))
        for name, data in files.items():
            write_durably(Path(path, name), data)
        Path(path, GRANTS_FILE).unlink(missing_ok=True)  # an earlier secret's
        state = cls(path)
        for scope in ("api", "metrics"):  # for tools that cannot derive them, such as curl
            write_durably(Path(path, f"{scope}-token"), state.key(scope).hex().encode())
        return state

    def rekey(self) -> StateDir:
        """Nothing in the controllers' stores depends on the secret."""
        return self.create(self.path, self.controllers, self.tls, self.sockets, self.identities())

    def address_of(self, index: int) -> tuple[str, int]:
        """A controller's host and port."""
        count = len(self.controllers)
        if not 0 <= index < count:
            raise InputError(f"there is no controller {index}: this cluster has {count}, from 0")
        return split_address(self.controllers[index])

    @property
    def has_private_network(self) -> bool:
        """Whether the controllers' addresses exist only inside a testbed. No command dials them."""
        return self.sockets and not is_loopback(self.address_of(0)[0])

    def new_token(self, name: str, path: str | os.PathLike[str], launch: str = "") -> str:
        """For a granted folder at `path`. Raises InputError for a bad name, or a full folder."""
        token = credentials.sign(self.key("grants"), name, launch)
        if (folder := Path(path)).exists() and (not folder.is_dir() or any(folder.iterdir())):
            raise InputError(f"{folder} is not empty; choose another folder")
        return token

    def write_granted(self, token: str, path: str | os.PathLike[str]) -> StateDir:
        """Write a folder whose holder may launch jobs, once the controllers allow its grant."""
        credential, folder = _Credential(token, self._locator, CREDENTIAL_FORMAT), Path(path)
        make_folder(folder)
        for file in ("cluster.json", *["ca.pem"] * self.tls):
            write_durably(folder / file, (self.path / file).read_bytes())
        write_durably(folder / "credential", msgspec.json.encode(credential) + b"\n")
        controllers = range(len(self.controllers) * self.sockets)
        for file in (AGENT_SOCKETS, *(f"controller-{index}.sock" for index in controllers)):
            (folder / file).symlink_to(self.path / file)
        sync_folder(folder)
        return StateDir(folder)

    def key(self, purpose: str) -> bytes:
        """32 bytes that reveal neither the secret nor the key for any other purpose."""
        if self._credential:
            raise InputError(
                f"{self.path} holds only a credential for launching, and this needs the secret"
            )
        return _derive(self._secret, purpose)

    def token(self, purpose: Literal["api", "ipc"]) -> str:
        """What this folder's holder shows to the controllers, or to its agent."""
        return self._credential.token if self._credential else self.key(purpose).hex()

    def holder(self, purpose: Literal["api", "ipc"], token: str) -> str | None:
        """Whose token it is: a credential's name, "" for the administrator, or None for nobody."""
        if token.isascii() and hmac.compare_digest(token, self.token(purpose)):
            return ""
        return credentials.owner_of(self.key("grants"), token)

    @property
    def identity(self) -> str:
        """Tells this secret from any other, and reveals nothing of it."""
        self.key("identity")  # refuses a granted folder
        return _identity(self._secret)

    def identities(self) -> list[str]:
        """Of this secret, and of those that `rekey` has replaced."""
        listed = []
        with suppress(FileNotFoundError):
            listed = (self.path / IDENTITIES).read_text("utf-8-sig", "replace").split()
        return list(dict.fromkeys([*listed, self.identity]))

    @property
    def authorization(self) -> str:
        """The Authorization header that the controllers' API demands."""
        return f"Bearer {self.token('api')}"

    def agent_socket(self, host: str, granted: bool = False) -> str:
        """An abstract Unix socket on which a host's agent waits for its ranks.

        Every release has the administrator's, so that a mismatch can be explained there.
        """
        if granted or self._credential:
            return f"\0timeweave-{self._socket_name(host)}"
        return f"\0timeweave-{self.key(f'agent socket {host}').hex()[:32]}"

    def agent_socket_file(self, host: str) -> AbstractContextManager[str]:
        """The same for ranks in other network namespaces, which see no abstract socket of its."""
        return socket_file(self.path, f"{AGENT_SOCKETS}/{self._socket_name(host)}.sock")

    def relay_socket(self, host: str) -> str:
        """An abstract Unix socket on which an agent takes its ranks' requests to the leader."""
        return f"\0timeweave-{self._socket_name(host)}-relay"

    def relay_socket_file(self, host: str) -> AbstractContextManager[str]:
        return socket_file(self.path, f"{AGENT_SOCKETS}/{self._socket_name(host)}-relay.sock")

    def controller_socket(self, index: int) -> AbstractContextManager[str]:
        return socket_file(self.path, f"controller-{index}.sock")

    @property
    def _locator(self) -> bytes:
        return self._credential.locator if self._credential else self.key("agent sockets")

    def _socket_name(self, host: str) -> str:
        return hmac.digest(self._locator, host.encode(), "sha256").hex()[:32]

    def _read_credential(self) -> _Credential | None:
        file = self.path / "credential"
        if not file.exists() or (self.path / "secret").exists():
            return None
        try:
            credential = msgspec.json.decode(file.read_bytes(), type=_Credential)
        except msgspec.DecodeError as error:
            raise InputError(f"{file}: {error}") from None
        if credential.format < CREDENTIAL_FORMAT:
            raise InputError(
                f"{self.path} was granted by release 0.6 or earlier, and no longer works: ask the "
                "operator for a new one, from `timeweave grant NAME -o FOLDER`"
            )
        return credential


@contextmanager
def socket_file(folder: Path, name: str) -> Iterator[str]:
    """A name for a Unix socket in a folder that fits the kernel's 108 bytes at any depth."""
    descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{name}"
    finally:
        os.close(descriptor)
