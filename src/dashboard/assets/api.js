// Requests to the coordinators.

// A paused coordinator accepts a connection but never responds.
const REQUEST_TIMEOUT_MILLISECONDS = 4000;
const COORDINATOR_LIST_LIFETIME_MILLISECONDS = 30000;

const coordinators = {addresses: [], expirationTime: 0};

/** Moves the access token from the URL's fragment, and thus the history, to the storage that all tabs share. */
export function storeAccessToken() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (!parameters.has("token")) return;
  localStorage.setItem("token", parameters.get("token"));
  parameters.delete("token");
  history.replaceState(null, "", `#${parameters}`);
}

function getAccessToken() {
  return localStorage.getItem("token") ?? "";
}

function openCoordinator(address) {
  location.replace(`http://${address}/#token=${getAccessToken()}&${location.hash.slice(1)}`);
}

/** Throws the server's message after an error. Navigates to the leader if this coordinator is a standby. */
export async function fetchResource(path) {
  if (/[^ -~]/.test(getAccessToken())) {
    throw Object.assign(new Error("the access token has an invalid character; open the URL from `lockstep status`"),
                        {status: 401});
  }
  const options = {
    headers: {Authorization: `Bearer ${getAccessToken()}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  };
  const response = await fetch(`api/${path}`, options).catch(() => {
    throw Object.assign(new Error("the coordinator does not respond; `lockstep status` names the leader"),
                        {status: 503});
  });
  if (response.ok) return response;
  const leaderAddress = response.headers.get("X-Leader-Address");
  if (leaderAddress) openCoordinator(leaderAddress);
  throw Object.assign(new Error(await response.text() || `HTTP status ${response.status}`), {status: response.status});
}

export async function fetchJson(path) {
  return (await fetchResource(path)).json();
}

/** Keeps the addresses for openNewLeader up to date. */
export async function updateCoordinatorAddresses() {
  if (Date.now() < coordinators.expirationTime) return;
  coordinators.addresses = (await fetchJson("coordinators")).standby_addresses;
  coordinators.expirationTime = Date.now() + COORDINATOR_LIST_LIFETIME_MILLISECONDS;
}

/** Navigates to another coordinator if one has become the leader. */
export function openNewLeader() {
  for (const address of coordinators.addresses) {
    fetch(`http://${address}/leader`, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)})
      .then((response) => response.ok && openCoordinator(address), () => {});
  }
}
