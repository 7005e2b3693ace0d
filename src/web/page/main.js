// Asks the server for news and for clouds, and hands them to the parts of the page.
import { choices, offerChoices, offerFrames, whenChosen } from "./controls.js";
import { showCosts } from "./costs.js";
import { byId } from "./drawing.js";
import { showNodes } from "./nodes.js";
import { showObservables } from "./observables.js";
import { showProgress } from "./progress.js";
import { showCloud } from "./tissue.js";

const pollMs = 1000;
let shown = null;
let asking = false;

/** Null if the server has nothing new. */
async function ask(path) {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  const response = await fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (!response.ok) throw new Error(await response.text());
  const trouble = response.headers.get("Halo-Trouble");
  if (trouble && !shown) byId("cloud-caption").textContent = `No picture: ${trouble}.`;
  return response.status === 204 ? null : response.json();
}

function showTrouble(text) {
  byId("trouble").textContent = text;
  byId("trouble").hidden = !text;
}

const showError = (error) => showTrouble(`No news: ${error.message}`);

async function updateNews() {
  const news = await ask("news");
  showTrouble(news.trouble ? `Out of date: ${news.trouble}` : news.run ? "" : "The cluster has no run yet.");
  showProgress(news);
  offerFrames(news);
  showCosts(news);
  showNodes(news);
  showObservables(news);
}

/** One request at a time, so that a slider that is dragged does not pile them up. */
async function updateCloud() {
  if (asking) return;
  asking = true;
  const chosen = choices();
  const have = shown?.chosen === chosen ? shown.name : "";
  const cloud = await ask(`cloud?${chosen}&have=${have}`).finally(() => (asking = false));
  const outdated = chosen !== choices();
  if (cloud) {
    showCloud(cloud);
    offerChoices(cloud);
    shown = { chosen: outdated ? chosen : choices(), name: `${cloud.run}-${cloud.step}` };
  }
  if (outdated) await updateCloud();
}

/** A hidden page asks for nothing, so it costs the nodes nothing. */
async function keepUp(update) {
  if (!document.hidden) await update().catch(showError);
  setTimeout(keepUp, pollMs, update);
}

whenChosen(() => updateCloud().catch(showError));
keepUp(updateNews);
keepUp(updateCloud);
