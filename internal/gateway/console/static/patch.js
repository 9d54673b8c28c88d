// Refreshing a page in place. Nodes that stay keep their selection, focus and scroll position.

/** @type {(node: Node) => string} */
const getNodeKey = (node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") ?? node.id : ""}`;

/** @type {(node: Node, expected: Node) => void} */
const patchNode = (node, expected) => {
  if (node.isEqualNode(expected)) return;
  if (!(node instanceof Element && expected instanceof Element)) {
    node.nodeValue = expected.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (!expected.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  patchChildren(node, [...expected.childNodes]);
};

/**
 * Makes the children of parent equal to expectedChildren. A child is reused for the next expected one
 * with the same tag and the same data-key or id. It keeps its listeners, so refreshed pages use links.
 * @type {(parent: Element, expectedChildren: Node[]) => void}
 */
export const patchChildren = (parent, expectedChildren) => {
  const unused = Map.groupBy(parent.childNodes, getNodeKey);
  const reused = expectedChildren.map((expected) => unused.get(getNodeKey(expected))?.shift());
  for (const child of [...unused.values()].flat()) child.remove();
  expectedChildren.forEach((expected, index) => {
    const child = reused[index] ?? expected;
    patchNode(child, expected);
    if (parent.childNodes[index] !== child) parent.insertBefore(child, parent.childNodes[index] ?? null);
  });
};

const maxClickMilliseconds = 3000;
let clickEnd = Promise.resolve();

addEventListener("pointerdown", () => {
  clickEnd = new Promise((resolve) => {
    // The click event follows pointerup in the same task.
    addEventListener("pointerup", () => setTimeout(resolve), { once: true });
    setTimeout(resolve, maxClickMilliseconds);
  });
});

/** Waits for a click in progress, which would miss its target if a refresh moved that. */
export const waitForClick = () => clickEnd;
