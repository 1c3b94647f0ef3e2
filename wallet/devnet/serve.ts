// A small JSON server on this machine's loopback address.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

export type Answer = [status: number, body: unknown];

/** Gives the server's URL. The server does not keep the process alive. */
export async function serve(answer: (url: URL, body: string) => Answer | Promise<Answer>): Promise<string> {
  const server = createServer(async (request, response) => {
    const [status, body] = await text(request)
      .then((body) => answer(new URL(request.url ?? "/", "http://localhost"), body))
      .catch((error: unknown): Answer => [500, { code: 500, message: String(error) }]);
    response.writeHead(status, { "content-type": "application/json", connection: "close" }).end(JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
