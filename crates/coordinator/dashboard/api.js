// Reading the API, from the coordinator that served this page or, when that one fails, from another.

/** Longer than a coordinator waits for a leader, so that its own explanation arrives. */
const REQUEST_MS_MAX = 5000;
const OWN_URL = ".";

let currentUrl = OWN_URL;

/** Whether the page now reads from another coordinator than the one that served it. */
export const hasMoved = () => currentUrl !== OWN_URL;

/** Goes back to the coordinator that served the page. */
export function moveBack() {
  currentUrl = OWN_URL;
}

/** Runs `read` on each coordinator in turn until it succeeds, starting with the one that last did. */
export async function readFromAnyCoordinator(read, coordinators) {
  const urls = new Set([currentUrl, ...coordinators.map(({ url }) => url).filter(Boolean), OWN_URL]);
  const first = currentUrl;
  let bestError = null;
  for (currentUrl of urls) {
    try {
      return await read();
    } catch (error) {
      if (error.status === 401) throw error;
      // A coordinator's explanation is worth more than another's silence.
      if (!bestError?.status) bestError = error;
    }
  }
  currentUrl = first;
  throw bestError;
}

/** One of a queue's routes, such as `status`. */
export const inQueue = (queue, route) => (queue === "default" ? route : `queues/${queue}/${route}`);

/** The JSON at a route under /v1. An error has a `status` if a coordinator answered. */
export async function get(route) {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}` };
  const response = await fetch(`${currentUrl}/v1/${route}`, { headers, signal: AbortSignal.timeout(REQUEST_MS_MAX) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}
