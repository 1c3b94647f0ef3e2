// Small tools for building the page.

export const $ = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

/** Replaces a node's children only if they would change, so that a click or a selection survives each refresh. */
export function update(node, children) {
  const isSame = node.childNodes.length === children.length && children.every((child, k) => child.isEqualNode(node.childNodes[k]));
  if (!isSame) node.replaceChildren(...children);
}

/** Each entry is a swatch's class and its text. */
export function legend(list, entries) {
  update(list, entries.map(([kind, text]) => element("li", "", element("i", kind), text)));
}

/** Round numbers from zero up to `top`, about `wanted` of them. */
export function ticks(top, wanted) {
  const power = 10 ** Math.floor(Math.log10(top / wanted));
  const step = power * [1, 2, 5, 10].find((factor) => power * factor * wanted >= top * 0.8);
  return Array.from({ length: Math.floor(top / step) + 1 }, (_, k) => k * step);
}

/** Clears a canvas, and returns its size and a pen that draws in CSS pixels. `ink` picks a colour of the style sheet. */
export function blank(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `12px ${style.fontFamily}`;
  const ink = (name) => {
    pen.fillStyle = style.getPropertyValue(`--${name}`);
  };
  return { pen, ink, width, height };
}

/** Shows the tooltip of whatever is under the pointer. An element has one if it has a method `describe(x, y)`. */
export function followPointer({ target, clientX, clientY, offsetX, offsetY }) {
  const text = (target.closest?.("button") ?? target).describe?.(offsetX, offsetY);
  const tip = Object.assign($("tip"), { textContent: text, hidden: !text });
  tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
  tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}
