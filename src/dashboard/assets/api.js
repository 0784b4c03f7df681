// Requests to the coordinator.

/** Moves the access token from the URL's fragment to the tab's storage, out of the browser's history. */
export function storeAccessToken() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (!parameters.has("token")) return;
  sessionStorage.setItem("token", parameters.get("token"));
  parameters.delete("token");
  history.replaceState(null, "", `#${parameters}`);
}

/** Throws the server's message after an error. Navigates to the leader if this coordinator is a standby. */
export async function fetchResource(path) {
  const token = sessionStorage.getItem("token") ?? "";
  const response = await fetch(`api/${path}`, {headers: {Authorization: `Bearer ${token}`}});
  if (response.ok) return response;
  const leaderAddress = response.headers.get("X-Leader-Address");
  if (leaderAddress) location.replace(`http://${leaderAddress}/#token=${token}&${location.hash.slice(1)}`);
  throw Object.assign(new Error(await response.text()), {status: response.status});
}

export async function fetchJson(path) {
  return (await fetchResource(path)).json();
}
