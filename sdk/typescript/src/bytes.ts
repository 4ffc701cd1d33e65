/** Base64 and byte order, with only what every JavaScript runtime provides. */

/** Stays below the runtimes' limits on the number of arguments. */
const CHUNK_BYTES = 8192;

export function encodeBase64(bytes: Uint8Array): string {
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
    text += Reflect.apply(String.fromCharCode, null, bytes.subarray(offset, offset + CHUNK_BYTES)) as string;
  }
  return btoa(text);
}

export function decodeBase64(base64: string): Uint8Array {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

export function compareBytes(left: Uint8Array, right: Uint8Array): number {
  const index = left.findIndex((byte, index) => byte !== right[index]);
  return index < 0 ? left.length - right.length : left[index]! - (right[index] ?? -1);
}

/** Compares by code points, which is the order of UTF-8 bytes. The operator `<` compares UTF-16 code units. */
export function compareText(left: string, right: string): number {
  let index = 0;
  while (index < left.length && left[index] === right[index]) index++;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}
