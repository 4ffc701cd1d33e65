// The connection of a client process to `kuroshio verify`: one JSON command per line of standard input, and one reply
// per line of standard output. Requests and results have the JSON forms of docs/reference/api.md.
import { Buffer } from "node:buffer";
import process from "node:process";
import { createInterface } from "node:readline";

export const config = JSON.parse(process.env.KUROSHIO_VERIFY_CONFIG);

export const chooseElement = (elements) => elements[Math.floor(Math.random() * elements.length)];
export const decodeBase64 = (text) => new Uint8Array(Buffer.from(text, "base64"));
export const encodeBase64 = (bytes) => Buffer.from(bytes).toString("base64");

/** The fields of a command that hold an application's JSON, in which an object is never a key part. */
const VALUE_FIELDS = new Set(["value", "equals", "patch"]);

/** Returns `parameters` with each key part in the form of the libraries, in whichever field it is. */
function parseKeyParts(parameters) {
  if (typeof parameters !== "object" || parameters === null) return parameters;
  if (Array.isArray(parameters)) return parameters.map(parseKeyParts);
  if ("bigint" in parameters) return BigInt(parameters.bigint);
  if ("bytes" in parameters) return decodeBase64(parameters.bytes);
  const parseField = ([name, field]) => [name, VALUE_FIELDS.has(name) ? field : parseKeyParts(field)];
  return Object.fromEntries(Object.entries(parameters).map(parseField));
}

export function formatKeyPart(part) {
  if (typeof part === "bigint") return { bigint: String(part) };
  return part instanceof Uint8Array ? { bytes: encodeBase64(part) } : part;
}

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
      const sendResult = (result) => sendReply({ result });
      sendResult(await handlers[method](parseKeyParts(parameters), sendResult, controller.signal));
    } catch (error) {
      console.error(`${method}: ${error}`);
      sendReply({ exception: String(error) });
    }
    controllers.delete(id);
  }
  for await (const line of createInterface({ input: process.stdin })) runCommand(JSON.parse(line));
  process.exit(0);
}
