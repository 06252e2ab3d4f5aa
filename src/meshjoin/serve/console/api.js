// The public API, which is all that the console uses. The token is kept for this tab alone.

const ROOT = "/api/v1";
const SILENT_STREAM_MS = 20_000;
const HEALTH_MS = 4_000;
const ANSWER_MS = 120_000; // the base may be planning
const TICKET = "Meshjoin-Ticket"; // so that a change which a frozen base has held up cannot undo a later one

export class ApiError extends Error {
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

let given = null; // the token that was signed in with. Only its temporary form stays stored
let mayBeLasting = false;
let displayKey = null; // with which it may go on reading, if that token has ended. It is never stored

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => token.exchange((given = value), false),
  exchange(value, isTemporary = true) {
    mayBeLasting = !isTemporary;
    sessionStorage.setItem("token", value);
  },
  keepDisplayKey: (key) => (displayKey = key ?? displayKey),
  isSafeToRepeat: () => location.protocol === "https:" || !mayBeLasting,
};

// A base that has started again asks for a new proof of the given token, which tells a stranger nothing of it.
async function proofFor(challenge, secret) {
  const nonce = challenge?.match(/nonce="([0-9a-f]{64})"/)?.[1];
  if (!secret || !nonce || !crypto.subtle) return null;
  const bytes = (text) => new TextEncoder().encode(text);
  const key = await crypto.subtle.importKey("raw", bytes(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const proof = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(nonce)));
  return [...proof].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

// The API names a field as `body.radius_m: Input should be…`, which is for programmers.
const FIELD = /(?:body|query|path)\.(?:[^:;]*\.)?([a-z]\w*?)(?:_m|_s)?(?:\.\d+)?: (?:Input|String|List)\b/g;
const inWords = (reason) => reason.replace(FIELD, (_, name) => `The ${name === "sql" ? "text" : name}`);

// A deployment may have several bases, which each names. Requests go to the first of these, until it fails.
let bases = [location.origin];
let atThisBase = new AbortController();

function leaveBase(base) {
  if (bases.length === 1 || bases[0] !== base) return;
  bases = [...bases.slice(1), base];
  atThisBase.abort();
  atThisBase = new AbortController();
}

// A frozen base says nothing, just like one that is planning. Only the latter answers for its health.
async function fetchFromABase(path, options) {
  const [base] = bases;
  const signal = AbortSignal.any([atThisBase.signal, options.signal].filter(Boolean));
  const check = () =>
    bases.length > 1 && fetch(`${base}/healthz`, { signal: AbortSignal.timeout(HEALTH_MS) }).catch(() => leaveBase(base));
  const doubt = setInterval(check, HEALTH_MS / 2);
  try {
    const response = await fetch(base + ROOT + path, { ...options, signal });
    bases = [...new Set([...bases, ...(response.headers.get("Meshjoin-Bases")?.split(",") ?? [])])];
    if (response.status === 503 && response.headers.has("Retry-After")) leaveBase(base);
    return response;
  } catch (error) {
    leaveBase(base);
    throw error;
  } finally {
    clearInterval(doubt);
  }
}

async function request(method, path, { body, headers: more, proof, secrets = [given, displayKey].filter(Boolean), ...options } = {}) {
  const [type, sent] = body instanceof File ? ["application/geo+json", body] : ["application/json", JSON.stringify(body)];
  const headers = { Authorization: `Bearer ${proof ?? token.get()}`, "Content-Type": type, ...more };
  const response = await fetchFromABase(path, { method, headers, ...options, body: sent });
  if (proof && response.status !== 401) token.exchange(proof);
  if (response.ok || response.status === 304) return response;
  const fresh = response.status === 401 && (await proofFor(response.headers.get("WWW-Authenticate"), secrets[0]));
  if (fresh) return request(method, path, { body, headers: more, proof: fresh, secrets: secrets.slice(1), ...options });
  const ticket = response.status === 428 && response.headers.get(TICKET);
  if (ticket) return request(method, path, { body, headers: { ...more, [TICKET]: ticket }, ...options });
  const { reason } = await response.json();
  throw new ApiError(response.status, response.status === 422 ? inWords(reason) : reason);
}

const digits = (number) => number.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");

const TEXT_OR_LONG_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.e+-]{15,}/gi;

// A number that a double would change is kept as it was written, under a key that no column has. See `cell`.
function exactly(source) {
  const isChanged = source[0] !== '"' && digits(source) !== digits(`${+source}`);
  return isChanged ? `{"":"${source}"}` : source;
}

export const getText = async (path, signal = AbortSignal.timeout(ANSWER_MS)) =>
  (await request("GET", path, { signal })).text();

// Only rows and stations hold a user's own numbers, and the search for them takes longer than the parsing.
export async function get(path, signal) {
  const text = await getText(path, signal);
  return JSON.parse(/\/rows\?|^\/deployment/.test(path) ? text.replace(TEXT_OR_LONG_NUMBER, exactly) : text);
}

const tagged = new Map();

// The very same object as the last time, unless the base has another.
export async function getIfChanged(path, signal = AbortSignal.timeout(ANSWER_MS)) {
  const last = tagged.get(path);
  const response = await request("GET", path, { signal, headers: last?.tag && { "If-None-Match": last.tag } });
  if (response.status === 304) return last.value;
  const value = await response.json();
  tagged.set(path, { tag: response.headers.get("ETag"), value });
  return value;
}

export async function send(method, path, body, more) {
  const headers = { [TICKET]: "none", ...more };
  return (await request(method, path, { body, headers, signal: AbortSignal.timeout(ANSWER_MS) })).json();
}

export async function download(path) {
  const response = await request("GET", path);
  const link = document.createElement("a");
  link.download = response.headers.get("Content-Disposition").match(/filename="(.*)"/)[1];
  link.href = URL.createObjectURL(await response.blob());
  link.click();
  URL.revokeObjectURL(link.href);
}

// Reports, and among them the announcement of each new epoch.
// EventSource cannot send a token, so the stream is read by hand. It throws if the base falls silent.
// It ends once it has caught up, since a browser has only six connections to the base for all its tabs.
export async function* reportsAfter(number) {
  const silence = new AbortController();
  const unlessSilent = (promise) => {
    const alarm = setTimeout(() => silence.abort(), SILENT_STREAM_MS);
    return promise.finally(() => clearTimeout(alarm));
  };
  const path = `/stream?after=${number}&follow=false`;
  const response = await unlessSilent(request("GET", path, { signal: silence.signal }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unread = ""; ; ) {
    const { value, done } = await unlessSilent(reader.read());
    if (done) return;
    const lines = (unread + value).split("\n");
    unread = lines.pop();
    const events = lines.filter((line) => line.startsWith("data:"));
    yield* events.map((line) => JSON.parse(line.slice(5)));
  }
}
