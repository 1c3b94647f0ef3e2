// Random choices that follow from a seed. Each party has dice of its own, so that timing does not change its choices.

import { createHash } from "node:crypto";

export class Dice {
  private rolls = 0;

  constructor(private readonly seed: string) {}

  for(party: string): Dice {
    return new Dice(`${this.seed}/${party}`);
  }

  between(low: number, high: number): number {
    const number = createHash("sha256")
      .update(`${this.seed}#${this.rolls++}`)
      .digest()
      .readUInt32BE();
    return low + (number % (high - low + 1));
  }

  chance(percent: number): boolean {
    return this.between(1, 100) <= percent;
  }

  pick<T>(items: readonly T[]): T {
    return items[this.between(0, items.length - 1)] as T;
  }

  shuffled<T>(items: readonly T[]): T[] {
    const left = [...items];
    return items.flatMap(() => left.splice(this.between(0, left.length - 1), 1));
  }
}
