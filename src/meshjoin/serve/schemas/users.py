"""What the API takes and gives about users. Its times are all by the wall clock."""

from datetime import datetime
from typing import Annotated

from pydantic import BaseModel, ConfigDict, Field

from meshjoin.serve.access import Role
from meshjoin.serve.schemas import Body

USER_NAME = "[a-z][a-z0-9._@-]{0,63}"
SHORTEST_PASSWORD, LONGEST_PASSWORD = 12, 256

Password = Annotated[str, Field(min_length=SHORTEST_PASSWORD, max_length=LONGEST_PASSWORD)]
Guess = Annotated[str, Field(max_length=LONGEST_PASSWORD)]


class UserChange(Body):
    """What is left out stays as it is. A new user is a viewer with no password."""

    role: Annotated[Role, Field(strict=False)] | None = None
    password: Password | None = None


class PasswordChange(Body):
    current_password: Guess
    password: Password


class Credentials(Body):
    name: Guess
    password: Guess


class TokenRequest(Body):
    label: str = Field("", max_length=200, pattern=r"^[^\x00-\x1f]*$", description="What it is for.")
    expires_in_days: Annotated[float, Field(gt=0, le=36_500)] | None = None


class Token(BaseModel):
    id: str
    user: str
    label: str
    is_valid: bool
    created_at: datetime | None
    expires_at: datetime | None
    revoked_at: datetime | None


class NewToken(Token):
    secret: str = Field(description="Send it as `Authorization: Bearer`. It is never shown again.")


class User(BaseModel):
    name: str
    role: Role
    has_password: bool
    created_at: datetime | None
    removed_at: datetime | None
    tokens: list[Token]


class AuditEntry(BaseModel):
    """A change is `asked` and then `answered`, under one `request`. Some answers carry further fields."""

    model_config = ConfigDict(extra="allow")

    number: int
    time: datetime
    event: str
    user: str
    client: str | None
    request: str | None = None
    method: str | None = None
    path: str | None = None
    body: str | None = None
    status: int | None = None
