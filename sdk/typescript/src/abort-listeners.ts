/** Shares one listener among all users of an `AbortSignal`, because Node.js reports more than 10 as a leak. */

class SharedListener extends Set<() => void> {
  handleEvent(): void {
    for (const handleAbort of this) handleAbort();
  }
}

const listeners = new WeakMap<AbortSignal, SharedListener>();

/** Calls `handleAbort` when `signal` aborts, unless the returned function has been called. */
export function addAbortHandler(signal: AbortSignal, handleAbort: () => void): () => void {
  const listener = listeners.get(signal) ?? new SharedListener();
  listeners.set(signal, listener);
  if (listener.add(handleAbort).size === 1) signal.addEventListener("abort", listener);
  return () => {
    if (listener.delete(handleAbort) && listener.size === 0) signal.removeEventListener("abort", listener);
  };
}
