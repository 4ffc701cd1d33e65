// The connection of a client process to `kuroshio verify`: one JSON command per line of standard input, and one reply
// per line of standard output. Requests and results have the JSON forms of docs/reference/api.md.
import { Buffer } from "node:buffer";
import process from "node:process";
import { createInterface } from "node:readline";

export const config = JSON.parse(process.env.KUROSHIO_VERIFY_CONFIG);

export const chooseElement = (elements) => elements[Math.floor(Math.random() * elements.length)];
export const decodeBase64 = (text) => new Uint8Array(Buffer.from(text, "base64"));
export const encodeBase64 = (bytes) => Buffer.from(bytes).toString("base64");

/**
 * Runs `handlers[method](parameters, sendResult, signal)` for each command, until standard input ends. A stream calls
 * `sendResult` for each of its items, until the command `abort` with its id arrives.
 */
export async function serveCommands(handlers) {
  const controllers = new Map();
  async function runCommand({ id, method, parameters }) {
    const sendReply = (reply) => process.stdout.write(`${JSON.stringify({ id, ...reply })}\n`);
    if (method === "abort") return controllers.get(id)?.abort();
    if (method === "ping") return sendReply({ result: null });
    const controller = new AbortController();
    controllers.set(id, controller);
    try {
      sendReply({ result: await handlers[method](parameters, (result) => sendReply({ result }), controller.signal) });
    } catch (error) {
      console.error(`${method}: ${error}`);
      sendReply({ exception: String(error) });
    }
    controllers.delete(id);
  }
  for await (const line of createInterface({ input: process.stdin })) runCommand(JSON.parse(line));
  process.exit(0);
}
