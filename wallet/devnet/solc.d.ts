declare module "solc" {
  export function compile(input: string, callbacks: { import(path: string): { contents: string } }): string;
}
