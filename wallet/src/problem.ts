const QUOTE_CHARACTERS_MAX = 200;

/** A failure whose message is for the user. It never quotes a secret, or an argument that a slip could make one. */
export class Problem extends Error {}

/** Tells the user how things stand. Standard output has only a command's result. */
export function tell(news: string): void {
  console.error(news);
}

/** Quotes a stranger's words, so that they cannot steer the terminal. */
export function quoted(words: string): string {
  return `"${words.slice(0, QUOTE_CHARACTERS_MAX).replace(/[^ -~]/g, "?")}"`;
}

/** Hides whatever could be a private key in a path or an argument. */
export function masked(text: string): string {
  return text.replace(/[0-9a-f]{64,}/gi, "…");
}
