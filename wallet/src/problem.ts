/** A failure whose message is for the user. It never quotes a secret, or an argument that a slip could make one. */
export class Problem extends Error {}

/** Tells the user how things stand. Standard output has only a command's result. */
export function tell(news: string): void {
  console.error(news);
}
