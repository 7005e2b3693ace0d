// Asks the server for news and for clouds, and hands them to the parts of the page.
import { byId } from "./drawing.js";
import { showNodes } from "./nodes.js";
import { showObservables } from "./observables.js";
import { showProgress } from "./progress.js";
import { showCloud } from "./tissue.js";

const pollMs = 1000;
let shownCloud = null;

/** Null if the server has nothing new. */
async function ask(path) {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  const response = await fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (!response.ok) throw new Error(await response.text());
  return response.status === 204 ? null : response.json();
}

function showTrouble(text) {
  byId("trouble").textContent = text;
  byId("trouble").hidden = !text;
}

async function updateNews() {
  const news = await ask("news");
  showTrouble(news.trouble ? `Out of date: ${news.trouble}` : news.run ? "" : "The cluster has no run yet.");
  showProgress(news);
  showNodes(news);
  showObservables(news);
}

async function updateCloud() {
  const colour = byId("colour").value;
  const have = shownCloud?.colour === colour ? `${shownCloud.run}-${shownCloud.step}` : "";
  const cloud = await ask(`cloud?${new URLSearchParams({ colour, have })}`);
  if (cloud && colour === byId("colour").value) showCloud((shownCloud = cloud));
}

/** A hidden page asks for nothing, so it costs the nodes nothing. */
async function keepUp(update) {
  if (!document.hidden) await update().catch((error) => showTrouble(`No news: ${error.message}`));
  setTimeout(keepUp, pollMs, update);
}

byId("colour").addEventListener("change", updateCloud);
keepUp(updateNews);
keepUp(updateCloud);
